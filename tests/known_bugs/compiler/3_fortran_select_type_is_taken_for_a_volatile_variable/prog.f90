subroutine show(setting)
    class(*) :: setting
    select type (setting)
    type is (integer)
        print *, setting
    end select
end
