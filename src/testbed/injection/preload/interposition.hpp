#pragma once

#include <dlfcn.h>

#include "testbed/injection/injection_page.hpp"

/// Marks the definition of a function that replaces the C library's.
#define WABP_INTERPOSED extern "C" [[gnu::visibility("default")]]

/// The C library's definition of `function`.
#define WABP_ORIGINAL(function)                                                                          \
  ([] {                                                                                                  \
    static const auto original = reinterpret_cast<decltype(&::function)>(::dlsym(RTLD_NEXT, #function)); \
    return original;                                                                                     \
  }())

namespace wabp {

/// Returns the page that the environment names, or an idle page if it names none.
InjectionPage& get_injection_page();

/// Reads the shared time scale without the injected error.
Timestamp read_true_time();

}  // namespace wabp
