// MinGW runs the destructors of thread_local objects after it has freed their storage (GCC bug
// 80816). This replacement runs them from a key that precedes that of the storage.

#include <cxxabi.h>
#include <pthread.h>

#include <memory>
#include <new>

namespace {

struct Destructor {
  void (*function)(void* object) = nullptr;
  void* object = nullptr;
  Destructor* earlier = nullptr;
};

pthread_key_t latest_destructor_key;

void RunDestructors(void* latest) {
  for (std::unique_ptr<Destructor> entry(static_cast<Destructor*>(latest)); entry;
       entry.reset(entry->earlier)) {
    entry->function(entry->object);
  }
}

// The earliest priority that a program may use.
[[gnu::constructor(101)]] void CreateDestructorKey() {
  pthread_key_create(&latest_destructor_key, RunDestructors);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int __cxxabiv1::__cxa_thread_atexit(void (*function)(void*), void* object,
                                               void* /*library*/) noexcept {
  auto* const earlier = static_cast<Destructor*>(pthread_getspecific(latest_destructor_key));
  auto* const latest = new (std::nothrow) Destructor{function, object, earlier};
  return latest != nullptr ? pthread_setspecific(latest_destructor_key, latest) : -1;
}
