#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>
#include <vector>

namespace wabp {

/// Runs subsets of a fixed set of tasks in parallel. A task prefers the same thread each time, whose cache holds its
/// data; a thread that has run its own tasks steals those of the others. Lower indices start first.
class WorkerPool {
 public:
  /// `run_task` takes an index below `task_count`.
  WorkerPool(std::size_t task_count, std::function<void(std::size_t)> run_task);
  ~WorkerPool();

  /// Returns once each of `task_indices` has run. Rethrows the first exception of a task. The pool first grows to
  /// `thread_count` threads, which include the caller; it never shrinks.
  void run_tasks(std::span<const std::size_t> task_indices, std::size_t thread_count);

 private:
  void run_worker(std::size_t thread_index);
  void run_pending_tasks(std::size_t thread_index);
  void run_if_pending(std::size_t task_index);

  std::atomic<std::size_t> thread_count_ = 1;
  std::function<void(std::size_t)> run_task_;
  std::vector<std::atomic<bool>> is_pending_;
  std::atomic<int> unfinished_count_ = 0;
  /// Changes to wake the threads.
  std::atomic<int> generation_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_exception_ = false;
  std::exception_ptr exception_;
  std::vector<std::jthread> threads_;
};

}  // namespace wabp
