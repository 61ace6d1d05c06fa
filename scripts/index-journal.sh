#!/usr/bin/env bash
# Writes journal/README.md from the title on the first line of each entry.
# With --check, it changes nothing, and fails if the index is outdated.
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")/../journal"

print_section() {
  local directory=$1 heading=$2 description=$3 path first_line
  printf '\n## %s\n\n%s\n\n' "$heading" "$description"
  for path in "$directory"/*.md; do
    read -r first_line <"$path"
    if [[ $first_line != '# '* ]]; then
      echo "journal/$path does not begin with a '# Title' line" >&2
      exit 1
    fi
    printf -- '- [%s](%s)\n' "${first_line#'# '}" "$path"
  done
}

print_index() {
  cat <<'END'
# Journal

The journal records why the system is as it is: [decisions](#decisions), [measurements](#measurements) and [bugs](#bugs).
An entry describes the code at the time of its writing. The [manual](../README.md#documentation) describes today's.

`scripts/index-journal.sh` generates this index. Each section is in the order of the file names.
END
  print_section decisions Decisions 'Each entry has the problem, the options with their numbers, and the reason for the choice.'
  print_section measurements Measurements 'These are the methods and results of benchmarks, checks, trials and reviews.'
  print_section bugs Bugs 'Each entry has the symptom, the cause, and the fix or the reason why the bug is open.'
}

for path in *.md; do
  if [[ $path != README.md && -e $path ]]; then
    echo "journal/$path belongs in journal/decisions, journal/measurements or journal/bugs" >&2
    exit 1
  fi
done

index=$(print_index)
case "$*" in
  '') echo "$index" >README.md ;;
  --check)
    if ! diff -u README.md - <<<"$index"; then
      echo "journal/README.md is outdated: run scripts/index-journal.sh" >&2
      exit 1
    fi
    ;;
  *)
    echo "usage: $0 [--check]" >&2
    exit 2
    ;;
esac
