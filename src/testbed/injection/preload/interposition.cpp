#include "testbed/injection/preload/interposition.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace wabp {
namespace {

InjectionPage idle_page;
InjectionPage* injection_page = &idle_page;

[[gnu::constructor]] void map_injection_page() {
  const char* descriptor = std::getenv(kPageDescriptorVariable);
  const char* index_text = std::getenv(kPageIndexVariable);
  if (descriptor == nullptr || index_text == nullptr) {
    return;
  }
  const std::size_t index = std::stoul(index_text);
  const std::size_t size = (index + 1) * sizeof(InjectionPage);
  void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, std::stoi(descriptor), 0);
  if (pages == MAP_FAILED) {
    std::perror("cannot map the injection page");
    std::abort();
  }
  injection_page = static_cast<InjectionPage*>(pages) + index;
  ::pthread_atfork(nullptr, nullptr, [] { injection_page->watchdog_id = ::getpid(); });
}

}  // namespace

InjectionPage& get_injection_page() { return *injection_page; }

}  // namespace wabp
