// Preloaded into a daemon, reports each allocation, lock and file operation that its main thread makes between two
// calls of recvmmsg, that is, inside the event loop.

#include <dlfcn.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cstdio>
#include <string_view>

namespace {

[[gnu::tls_model("initial-exec")]] thread_local bool is_in_event_loop = false;
[[gnu::tls_model("initial-exec")]] thread_local const char* forbidden_call = nullptr;

void write_text(std::string_view text) { ::syscall(SYS_write, STDERR_FILENO, text.data(), text.size()); }

template <auto Function, class... Arguments>
auto call_original(const char* name, Arguments... arguments) {
  static decltype(Function) original = nullptr;
  if (original == nullptr) {
    original = reinterpret_cast<decltype(Function)>(::dlsym(RTLD_NEXT, name));
  }
  return original(arguments...);
}

template <auto Function, class... Arguments>
auto call_forbidden(const char* name, Arguments... arguments) {
  forbidden_call = name;
  return call_original<Function>(name, arguments...);
}

}  // namespace

extern "C" {

void* malloc(size_t size) noexcept { return call_forbidden<malloc>("malloc", size); }
int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  return call_forbidden<pthread_mutex_lock>("pthread_mutex_lock", mutex);
}
int fdatasync(int descriptor) { return call_forbidden<fdatasync>("fdatasync", descriptor); }
ssize_t write(int descriptor, const void* data, size_t size) {
  return call_forbidden<write>("write", descriptor, data, size);
}
ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  return call_forbidden<pwrite64>("pwrite64", descriptor, data, size, offset);
}
size_t fwrite(const void* data, size_t size, size_t count, FILE* stream) {
  return call_forbidden<fwrite>("fwrite", data, size, count, stream);
}

int recvmmsg(int descriptor, mmsghdr* headers, unsigned count, int flags, timespec* timeout) {
  if (is_in_event_loop && forbidden_call != nullptr) {
    write_text("audit: forbidden call of ");
    write_text(forbidden_call);
    write_text("\n");
  }
  if (!is_in_event_loop && ::gettid() == ::getpid()) {
    is_in_event_loop = true;
    write_text("audit: started\n");
  }
  const int result = call_original<recvmmsg>("recvmmsg", descriptor, headers, count, flags, timeout);
  forbidden_call = nullptr;
  return result;
}
}
