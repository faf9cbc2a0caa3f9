	.globl set
set:	movl $1, (%rdi)
	ret
