program picks
  open(10, file='/dev/stdout')
  write(10, '(a)') 'pick 1'
  write(10, '(a)') 'pick 2'
  close(10)
end program
