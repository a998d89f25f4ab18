#pragma once

namespace wabp {

/// Forks, and returns in the child only. The parent exits with status 0 once the child has called release_parent(), and
/// with the child's status if that ends first. Until then, the parent's end sends SIGTERM to the child.
void detach_process();

/// Does nothing unless detach_process() was called.
void release_parent();

}  // namespace wabp
