#include "transfer/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>
#include <thread>

#include "base/units.h"

namespace vantage::transfer {
namespace {

// While one exists, no thread can start, because its stack would exceed the address space.
class ThreadShortage {
 public:
  ThreadShortage() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_size_);
    SetStackSize(size_t{1} << 60);
  }
  ThreadShortage(const ThreadShortage&) = delete;
  ThreadShortage& operator=(const ThreadShortage&) = delete;
  ~ThreadShortage() {
    SetStackSize(stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void SetStackSize(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t stack_size_ = 0;
};

// The result is the thread that has run the task.
std::future<std::thread::id> AddProbe(ThreadPool& pool) {
  const auto promise = std::make_shared<std::promise<std::thread::id>>();
  std::future<std::thread::id> result = promise->get_future();
  pool.AddTask([promise] { promise->set_value(std::this_thread::get_id()); });
  return result;
}

TEST(ThreadPoolTest, TaskWaitsForAThreadInsteadOfRunningOnItsCaller) {
  ThreadPool pool;
  std::future<std::thread::id> thread;
  {
    const ThreadShortage shortage;
    EXPECT_EQ(pool.ReserveThread(), nullptr);
    EXPECT_FALSE(pool.TryAddTask([] { ADD_FAILURE() << "a refused task has run"; }));
    thread = AddProbe(pool);
    EXPECT_EQ(thread.wait_for(0s), std::future_status::timeout);
  }
  pool.AddTask([] {});
  EXPECT_NE(thread.get(), std::this_thread::get_id());
}

TEST(ThreadPoolTest, ReservedThreadOutlastsItsIdleTimeout) {
  ThreadPool pool;
  const ThreadPool::Reservation reservation = pool.ReserveThread();
  const ThreadShortage shortage;
  std::this_thread::sleep_for(1500ms);
  std::future<std::thread::id> thread = AddProbe(pool);
  ASSERT_EQ(thread.wait_for(60s), std::future_status::ready);
  EXPECT_NE(thread.get(), std::this_thread::get_id());
}

}  // namespace
}  // namespace vantage::transfer
