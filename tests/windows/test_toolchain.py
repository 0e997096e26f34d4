"""The corrections that packaging/windows/prepare.sh makes to MinGW's headers."""

import subprocess

from cluster import REPOSITORY

# Each release comes after a different delay, so some fall between the waiter's check and its wait.
SEMAPHORE_PROGRAM = """
#include <semaphore>
#include <thread>

int main() {
  constexpr int kRoundCount = 20'000;
  std::binary_semaphore request(0), reply(0);
  const std::jthread server([&] {
    for (int index = 0; index < kRoundCount; ++index) {
      request.acquire();
      reply.release();
    }
  });
  for (int index = 0; index < kRoundCount; ++index) {
    for (int count = index % 8; count > 0; --count) {
      std::this_thread::yield();
    }
    request.release();
    while (!reply.try_acquire()) {
    }
  }
}
"""


def test_semaphore_loses_no_wakeup(wine, tmp_path):
    program = tmp_path / "semaphore.exe"
    subprocess.run(["x86_64-w64-mingw32-g++-posix", "-std=c++20", "-O1", "-static", "-xc++", "-",
                    "-isystem", REPOSITORY / "build/windows-inputs/include", "-o", program],
                   input=SEMAPHORE_PROGRAM, text=True, check=True)
    assert wine.run(program, expected_code=None).returncode == 0
