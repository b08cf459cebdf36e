# Bash completion for lastin. It reads commands and flags from --help, so it cannot fall behind.
_lastin() {
  local lastin=$1 word=$2 choices
  COMPREPLY=()
  if ((COMP_CWORD == 1)) && [[ $word != -* ]]; then
    choices=$("$lastin" --help | awk '/^  [a-z]/ { print $1 }')
  elif [[ $word == -* && " ${COMP_WORDS[*]:0:COMP_CWORD} " != *" -- "* ]]; then
    choices=$("$lastin" "${COMP_WORDS[@]:1:COMP_CWORD > 1}" --help 2>/dev/null |
      awk '/^  -/ { gsub(",", " ", $1); print $1 }')
  else
    return
  fi
  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$word")
}
complete -o default -F _lastin lastin
