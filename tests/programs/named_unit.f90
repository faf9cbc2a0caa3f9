! Prints by a unit of its own.
program named_unit
  open(10, file='/dev/stdout')
  write(10, '(a)') 'one', 'two'
  write(10, '(a)') 'three'
end program
