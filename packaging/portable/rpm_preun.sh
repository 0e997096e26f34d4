#!/bin/sh
# The argument counts the versions that remain installed. The identity in /var/lib/vantage stays.
if [ "$1" = 0 ] && [ -d /run/systemd/system ]; then
  systemctl disable --now vantage.service
fi
