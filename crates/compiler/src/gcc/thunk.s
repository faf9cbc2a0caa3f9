	.text
	.type lockclock.thunk, @function
lockclock.thunk:
	.cfi_startproc
	pushq %rbp
	.cfi_def_cfa_offset 16
	.cfi_offset 6, -16
	movq %rsp, %rbp
	.cfi_def_cfa_register 6
	pushq %rax
	pushq %rcx
	pushq %rdx
	pushq %rsi
	pushq %rdi
	pushq %r8
	pushq %r9
	pushq %r10
	pushq %r11
	# The flags, in a way that is faster than popf.
	lahf
	seto %al
	pushq %rax
	movq %rcx, %rsi
{kept}2:
	leaq -80(%rbp), %rsp
	popq %rax
	addb $127, %al
	sahf
	popq %r11
	popq %r10
	popq %r9
	popq %r8
	popq %rdi
	popq %rsi
	popq %rdx
	popq %rcx
	popq %rax
	popq %rbp
	.cfi_def_cfa 7, 8
	ret
	.cfi_endproc
	.size lockclock.thunk, .-lockclock.thunk
