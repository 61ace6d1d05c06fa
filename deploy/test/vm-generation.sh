#!/usr/bin/env bash
# usage: vm-generation.sh HANDOFF KERNEL BUSYBOX
#
# Runs a chain of one validator in QEMU under systemd, with this directory's units, and saves the
# machine's memory. A restore with the same VM generation id must continue, and one with a new id must
# await a nonce. KERNEL needs CONFIG_VMGENID=y, and BUSYBOX must be static. It also requires
# qemu-system-x86_64 and this machine's systemd. CI does not run it.
set -euo pipefail
handoff=$(realpath "$1") kernel=$(realpath "$2") busybox=$(realpath "$3")
deploy=$(realpath "$(dirname "$0")/..") directory=$(mktemp -d) qemu_pid=
trap '[[ -z $qemu_pid ]] || kill "$qemu_pid" || true; rm -rf "$directory"' EXIT
cd "$directory"

units=root/etc/systemd/system
mkdir -p root/{bin,dev,home,proc,run,sys,tmp,usr/local/bin,var/lib/handoff,var/tmp} $units
for name in $("$busybox" --list); do ln -s busybox "root/bin/$name"; done
cp --remove-destination "$busybox" root/bin/busybox
for program in /lib/systemd/systemd /bin/sh /bin/grep "$handoff"; do
  ldd "$program" | grep -o '/[^ ]*' | xargs cp --parents --dereference -t root
done
cp --parents --dereference --remove-destination /lib/systemd/systemd /bin/sh /bin/grep root
cp "$handoff" root/usr/local/bin/handoff
cp "$deploy/handoff-vm-generation.sh" root/usr/local/bin
cp "$deploy"/{handoff,handoff-vm-generation}.service $units
printf '%s\n' root:x:0:0::/:/bin/sh handoff:x:100:100::/var/lib/handoff:/bin/sh >root/etc/passwd
printf '%s\n' root:x:0: handoff:x:100: >root/etc/group
echo ID=test >root/etc/os-release
for name in sysinit basic; do echo '[Unit]' >$units/$name.target; done
printf '%s\n' '[Unit]' 'Wants=handoff.service handoff-vm-generation.service status.service' >$units/default.target
printf '%s\n' '[Service]' ExecStart=/status StandardOutput=tty >$units/status.service
mkdir $units/handoff.service.d
printf '%s\n' '[Service]' StandardOutput=append:/run/node.log >$units/handoff.service.d/log.conf

cat >root/status <<'END'
#!/bin/sh
tail -F /run/node.log &
while sleep 1; do
  echo "STATUS $(wget -q -O - http://127.0.0.1:7480/v1/status 2>/dev/null | grep -o '"recovery":"[a-z_]*"')"
done
END
cat >root/create-chain <<'END'
#!/bin/sh -e
export PATH=/usr/local/bin:/bin
cd /var/lib/handoff
handoff config init --config config.toml --seed 127.0.0.1:7400
handoff keys generate --config config.toml
account=$(handoff keys generate-owner --output owner.key --field account)
handoff genesis register --chain-name test --account "$account" --stake 1 --address 127.0.0.1:7400 --output registration.json
printf '%s\n' account,balance "$account,1" >balances.csv
echo 'transaction_fee = "0"' >parameters.toml
handoff genesis spec --chain-name test --balances balances.csv --parameters parameters.toml --output spec.json registration.json
handoff genesis deal --spec spec.json --output dealing.json
handoff genesis finalize --spec spec.json --output genesis.json dealing.json
END
# systemd's sandbox needs a root that is not the initramfs.
cat >root/init <<'END'
#!/bin/sh -e
mkdir /new && mount -t tmpfs -o mode=755 root /new
for path in /*; do [ "$path" = /new ] || cp -a "$path" /new; done
exec switch_root /new /start
END
cat >root/start <<'END'
#!/bin/sh -e
mount -t proc proc /proc && mount -t devtmpfs dev /dev
mkdir /dev/shm && mount -t tmpfs shm /dev/shm
chown handoff:handoff /var/lib/handoff
su handoff -c /create-chain >/dev/null
exec /lib/systemd/systemd
END
chmod -R a+rX root && chmod +x root/{init,start,status,create-chain}
(cd root && find . | "$busybox" cpio -o -H newc -R 0:0) >initramfs
mkfifo monitor.{in,out}

start_machine() { # GENERATION_ID [QEMU_ARGUMENT...]
  : >console
  qemu-system-x86_64 -cpu max -m 1536 -display none -nic none -no-reboot -serial file:console \
    -monitor pipe:monitor -kernel "$kernel" -initrd initramfs -append 'console=ttyS0 quiet panic=-1' \
    -device "vmgenid,guid=$1" "${@:2}" &
  qemu_pid=$!
}
stop_machine() {
  kill "$qemu_pid" && wait "$qemu_pid"
  qemu_pid=
}
wait_for_recovery_state() { # STATE MIN_COUNT
  local deadline=$((SECONDS + 600))
  until (($(grep -c "STATUS \"recovery\":\"$1\"" console) >= $2)); do
    if ((SECONDS > deadline)) || ! kill -0 "$qemu_pid"; then
      tail -n 50 console
      echo "expected $2 statuses with recovery $1" >&2
      exit 1
    fi
    sleep 1
  done
}

first_id=11111111-1111-1111-1111-111111111111 second_id=22222222-2222-2222-2222-222222222222
start_machine $first_id
wait_for_recovery_state recovered 3
echo 'migrate "exec:cat >memory.partial && mv memory.partial memory"' >monitor.in
until [[ -e memory ]]; do sleep 1; done
stop_machine

start_machine $first_id -incoming 'exec:cat memory'
wait_for_recovery_state recovered 15
if grep awaiting_nonce console; then exit 1; fi
stop_machine
echo "with the same id, the validator has continued"

start_machine $second_id -incoming 'exec:cat memory'
wait_for_recovery_state awaiting_nonce 10
cat console
stop_machine
echo "with a new id, the validator awaits its nonce"
