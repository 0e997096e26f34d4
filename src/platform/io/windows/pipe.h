#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "io/socket_io.h"
#include "io/windows/win32.h"

namespace vantage {

// One end of a named pipe, or its listener, with the readiness and the non-blocking calls of a
// socket. A read is always pending or complete, and a write counts only once the pipe has its data.
// Failures set errno. Thread-safe.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  // Returns a new overlapped instance of the named pipe.
  using InstanceFactory = std::function<Descriptor()>;

  // `handle` is overlapped. With a `create_instance`, it is the first instance of a listener.
  static Descriptor Register(Descriptor handle, InstanceFactory create_instance = {});
  // Null unless `descriptor` is from Register().
  static std::shared_ptr<Pipe> Find(int descriptor);
  static void Unregister(int descriptor);

  Pipe(Descriptor handle, InstanceFactory create_instance);

  Descriptor Accept();
  ssize_t Receive(MutableByteView buffer);
  ssize_t Send(ByteView data);
  void Close();
  // Makes this thread act as the client until RevertToSelf().
  bool ImpersonateClient();

  SocketEvents GetEvents();
  // `event` is set whenever GetEvents() may have changed.
  void AddObserver(HANDLE event);
  void RemoveObserver(HANDLE event);

 private:
  struct Operation : OVERLAPPED {
    void Prepare(std::shared_ptr<Pipe> pipe);
    void RecordStart(BOOL has_completed);

    // Set while the operation is pending.
    std::shared_ptr<Pipe> owner;
    Bytes buffer;
    // Of the transferred bytes, those that no call has reported yet.
    size_t begin = 0;
    size_t end = 0;
    bool has_failed = false;
  };

  static bool BindCompletions(const Descriptor& handle);
  // The handle has been bound already.
  static Descriptor RegisterBound(Descriptor handle, InstanceFactory create_instance);
  static void CALLBACK HandleCompletion(DWORD error, DWORD size, OVERLAPPED* overlapped);

  // These require `mutex_`.
  void StartInput();
  void NotifyObservers();

  const InstanceFactory create_instance_;
  std::mutex mutex_;
  Descriptor handle_;
  // A read, or a listener's wait for a client.
  Operation input_{};
  Operation output_{};
  std::vector<HANDLE> observers_;
};

}  // namespace vantage
