#!/bin/sh
getent passwd vantage >/dev/null ||
  useradd --system --user-group --home-dir /var/lib/vantage --shell /sbin/nologin vantage
if [ -d /run/systemd/system ]; then
  modprobe tcp_bbr 2>/dev/null || true
  # The keys of 30-vantage.conf, with the administrator's overrides. A container may refuse them.
  /usr/lib/systemd/systemd-sysctl --prefix=net.core.rmem_max --prefix=net.core.wmem_max \
    --prefix=net.ipv4.tcp_tw_reuse --prefix=net.ipv4.tcp_allowed_congestion_control || true
  systemctl daemon-reload
  systemctl try-restart vantage.service
fi
