#pragma once

#include "store/tree/tree_options.h"

namespace pairstore {

// Applies sorted updates to a BufferedTree's pages. It writes new pages and frees the old ones.
class TreeUpdater {
 public:
  TreeUpdater(PageStore& pages, TreeOptions options, TreeShape shape,
              ReplacementHandler on_replaced)
      : pages_(pages), options_(options), shape_(shape), on_replaced_(on_replaced) {}

  // For each of the relocations, the pages on the path to its key are written again, down to the
  // level that is its value. Both spans must stay valid until the task ends.
  Task<Result<TreeRoot>> update_tree(TreeRoot root, EntrySpan updates, EntrySpan relocations);

 private:
  // The contents of a page that is being changed. It can be larger than a page.
  struct Node {
    uint32_t level = 0;
    TreeKey lower_bound;
    EntryVector children;
    EntryVector entries;
  };

  // A child is either unchanged, or loaded into `node` with its page freed.
  struct Child {
    TreeEntry reference;
    std::optional<Node> node;
  };

  // What a node holds for one of its children.
  struct ChildWork {
    EntrySpan updates;
    EntrySpan relocations;
    bool is_selected = false;
  };

  // Frees the page. A null reference yields an empty node.
  Task<Result<Node>> load_node(TreeEntry reference, uint32_t level, EntrySpan updates);
  Task<Result<Node>> update_subtree(TreeEntry reference, uint32_t level, EntrySpan updates,
                                    EntrySpan relocations);
  // Moves buffered entries to the children until the rest fits in a page.
  Task<Status> flush_buffer(Node& node, EntrySpan relocations);
  [[nodiscard]] std::vector<ChildWork> plan_flush(const Node& node, EntrySpan relocations) const;
  // Drops the empty children, merges the underfull ones, and writes the changed ones.
  Task<Status> replace_children(Node& node, std::vector<Child> children);
  Task<Status> merge_underfull_children(std::vector<Child>& children, uint32_t level);
  Task<Status> merge_siblings(Child& left, Child& right, uint32_t level);
  [[nodiscard]] bool is_underfull(const Node& node) const;
  // Writes the node as zero or more evenly filled pages, and appends their references.
  Task<Status> write_node(const Node& node, EntryVector& references);

  PageStore& pages_;
  TreeOptions options_;
  TreeShape shape_;
  ReplacementHandler on_replaced_;
};

}  // namespace pairstore
