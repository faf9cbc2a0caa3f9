#!/usr/bin/env bash
# Runs OpenSSH's server on loopback, for the present user, with all its files in ./ssh.
# Clients use `ssh -F ssh/config`. On 127.0.0.9 the working directory is hidden, as if nothing were installed.
# On 127.0.0.8, ./other stands in for ./lockclock.
set -euo pipefail
port=$1
here=$PWD
mkdir ssh
cd ssh
for key in host_key user_key; do ssh-keygen -q -t ed25519 -N '' -f $key; done

cat > config <<END
Port $port
IdentityFile $PWD/user_key
UserKnownHostsFile /dev/null
StrictHostKeyChecking no
KexAlgorithms curve25519-sha256
LogLevel error
END

cat > sshd_config <<END
$(for host in {1..9}; do echo "ListenAddress 127.0.0.$host:$port"; done)
HostKey $PWD/host_key
AuthorizedKeysFile $PWD/user_key.pub
PidFile none
StrictModes no
PasswordAuthentication no
MaxStartups 1000
Match LocalAddress 127.0.0.8
    ForceCommand unshare -rm sh -c 'mount --bind $here/other $here/lockclock && exec sh -c "\$SSH_ORIGINAL_COMMAND"'
Match LocalAddress 127.0.0.9
    ForceCommand unshare -rm sh -c 'mount -t tmpfs none $here && exec sh -c "\$SSH_ORIGINAL_COMMAND"'
END

# The user nobody has no shell, so this server gets a list of users of its own, with just the present one.
getent passwd "$(id -un)" | awk -F: -v OFS=: -v home="$PWD" '{$6 = home; $7 = "/bin/sh"; print}' > passwd
printf '%s: files\n' passwd group shadow hosts > nsswitch.conf
exec unshare --map-root-user --mount sh -ec "
    mount --bind passwd /etc/passwd
    mount --bind nsswitch.conf /etc/nsswitch.conf
    exec unshare --map-user=$(id -u) --map-group=$(id -g) $(command -v sshd) -D -e -f $PWD/sshd_config"
