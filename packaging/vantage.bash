# shellcheck shell=bash
# Completes subcommands and options from `vantage ... --help`, and otherwise file names.

_vantage_list_subcommands() {
  "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/s/^  \([a-z-]\+\).*/\1/p'
}

_vantage() {
  local current=${COMP_WORDS[COMP_CWORD]} command=("${COMP_WORDS[0]}") word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _vantage_list_subcommands "${command[@]}" | grep -qxF -- "$word"; then
      command+=("$word")
    fi
  done
  if [[ $current == -* ]]; then
    candidates="--config $("${command[@]}" --help 2>/dev/null | cut -c1-30 | grep -oE -- '--[a-z-]+')"
  elif [[ ${COMP_WORDS[COMP_CWORD - 1]} != @(-c|--config) ]]; then
    candidates=$(_vantage_list_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current" | sort -u)
}

complete -o default -F _vantage vantage
