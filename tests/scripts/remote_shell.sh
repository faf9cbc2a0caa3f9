#!/usr/bin/env bash
# Stands in for ssh: gives the command to a login shell on this machine, with the mask and the stack that sshd would.
#
# Each direction passes through a `cat`, whose process id is in up-HOST or down-HOST, so that a test can stall or cut it.
# $LOGIN_SHELL names another shell, and the login to $STUCK_HOST never gets as far as the command.
# That to $SLOW_HOST waits for the file `login`.
while [[ $1 == -* ]]; do shift; done
host=$1
shift
[[ $host != "${STUCK_HOST-}" ]] || exec sleep 1000
while [[ $host == "${SLOW_HOST-}" && ! -e login ]]; do sleep 0.05; done
umask 022
ulimit -S -s 8192
exec < <(echo $BASHPID > "down-$host"; exec cat 2> /dev/null)
exec > >(echo $BASHPID > "up-$host"; exec cat 2> /dev/null)
exec "${LOGIN_SHELL-sh}" -c "$*"
