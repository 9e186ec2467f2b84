#!/busybox/sh
# shellcheck shell=sh
# Process 1 of a Guest. The kernel sets $modules and $shares from its command line.
set -e
export PATH=/busybox
mkdir -p /dev /etc /mnt /overrides /proc /run /sys /tmp
mount -t devtmpfs dev /dev
mkdir /dev/shm
mount -t tmpfs shm /dev/shm
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /boot/*; do insmod "$module"; done

index=0
for directory in $(echo "${shares:?}" | tr : ' '); do
  mkdir -p "$directory"
  mount -t 9p -o trans=virtio,msize=512000,cache=loose,ro "share$index" "$directory"
  index=$((index + 1))
done
for directory in bin lib lib64 sbin; do ln -s "usr/$directory" "/$directory"; done

# The kernel also loads modules on demand, such as file systems and hash functions.
printf '#!/busybox/sh\nexec /usr/sbin/modprobe -d %s "$@"\n' "${modules:?}" >/overrides/modprobe
chmod +x /overrides/modprobe
echo /overrides/modprobe >/proc/sys/kernel/modprobe

ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0
ip route add default via 10.0.2.2

# A request is a script in Base64. A reply is the exit status, and the output in Base64.
set +e
exec <>"$(echo /dev/vport*p1)" >&0
while read -r request; do
  script=$(echo "$request" | base64 -d)
  PATH=/overrides:/usr/sbin:/usr/bin:/busybox /bin/sh -ec "$script" </dev/null >/run/output 2>&1
  echo "$? $(base64 -w0 /run/output)"
  rm /run/output
done
