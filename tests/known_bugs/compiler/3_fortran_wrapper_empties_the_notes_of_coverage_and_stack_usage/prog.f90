program answer
    print *, 42
end program
