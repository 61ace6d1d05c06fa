#!/bin/sh
# usage: handoff-vm-generation.sh KERNEL_LOG GENERATION_FILE
#
# Writes the sequence number of the kernel's last report of a new VM generation id to GENERATION_FILE.
# KERNEL_LOG has the format of /dev/kmsg, in which only the kernel can write a priority below 8.
set -eu
umask 022
# The file keeps its inode, because containers mount it.
: >>"$2"
grep --line-buffered --text '^[0-7],[^;]*;random: crng reseeded due to virtual machine fork$' "$1" |
  while IFS=, read -r _ sequence_number _; do
    # Each start reads the old records again, which must not change the file.
    if ! [ "$sequence_number" -le "$(cat "$2")" ] 2>/dev/null; then
      # Without truncation, no reader sees an empty file.
      echo "$sequence_number" 1<>"$2"
    fi
  done
