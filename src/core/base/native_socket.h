#pragma once

// The system's socket declarations. Windows defines many common words as macros, so only a .cc file
// or a header of src/platform's internals may include this.

#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
// MinGW-w64 10 lacks these.
#define TCP_KEEPIDLE 3
#define TCP_MAXRT 5
#define TCP_KEEPINTVL 17
#else
#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#endif
