#pragma once

namespace wabp {

/// Forks, and returns in the child only. The parent exits with status 0 once the child has called release_parent(), and
/// with the child's status if that ends first. The child leads a new session, which no terminal signals.
void detach_process();

/// Returns true if the parent has ended, as by a signal, and release_parent() has not been called.
bool has_parent_ended();

/// Does nothing unless detach_process() was called.
void release_parent();

}  // namespace wabp
