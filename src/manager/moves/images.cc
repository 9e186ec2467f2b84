#include "manager/moves/images.h"

#include "base/test_hooks.h"
#include "manager/moves/concurrency.h"
#include "protocol/host_protocol.h"
#include "protocol/pool_state.pb.h"
#include "protocol/writer_identity.h"

namespace pairstore {
namespace {

// Leaves room for the fields that MoveEndpoint adds.
constexpr size_t kMaxImageCommandSize = kMaxCommandSize - 32;

void adapt_access_to_destination(const MoveContext& context, proto::MoveItem& item) {
  if (!item.has_access()) return;
  proto::VolumeAccess& access = *item.mutable_access();
  access.set_has_same_controllers(!access.writers().empty() &&
                                  context.move.source.get_pair().name ==
                                      context.move.destination.get_pair().name);
  if (!supports_feature(context.destination_level, Feature::kStrictFences))
    remove_fourth_level_fields(access);
  if (!supports_feature(context.destination_level, Feature::kSingleWriters))
    remove_fifth_level_fields(access);
}

// A controller below that feature's level refuses a command or a checkpoint with the field.
void remove_compression(proto::MoveItem& item) {
  item.clear_is_compressed();
  proto::PoolMetadata::Volume volume;
  if (!volume.ParseFromString(item.catalog_entry()) || !volume.is_compressed()) return;
  volume.clear_is_compressed();
  item.set_catalog_entry(volume.SerializeAsString());
}

// Moves the elements of repeated fields to pages, whose merge into the message restores them.
template <typename Message>
class ListPager {
 public:
  explicit ListPager(Message& message) : message_(message) {}

  // get_list returns the repeated field of a Message.
  void extract_list(auto get_list) {
    for (auto& element : *get_list(message_)) {
      size_t size = sizeof(element);
      if constexpr (requires { element.ByteSizeLong(); }) size = element.ByteSizeLong();
      page_size_ += size;
      if (pages_.empty() || page_size_ > kMaxPageSize) {
        pages_.emplace_back();
        page_size_ = size;
      }
      get_list(pages_.back())->Add(std::move(element));
    }
    get_list(message_)->Clear();
  }

  // For the unbounded lists of the VolumeAccess that get_access returns.
  void extract_access(auto get_access) {
    extract_list([&](Message& message) { return get_access(message)->mutable_mappings(); });
    extract_list([&](Message& message) { return get_access(message)->mutable_writers(); });
    extract_list([&](Message& message) { return get_access(message)->mutable_fences(); });
    extract_list([&](Message& message) { return get_access(message)->mutable_follower_scopes(); });
    if (!get_access(message_)->has_persistent_reservation()) return;
    extract_list([&](Message& message) {
      return get_access(message)->mutable_persistent_reservation()->mutable_registrations();
    });
  }

  [[nodiscard]] const std::vector<Message>& get_pages() const { return pages_; }

 private:
  // The rest is for tags and lengths.
  static constexpr size_t kMaxPageSize = kMaxImageCommandSize / 2;

  Message& message_;
  std::vector<Message> pages_;
  size_t page_size_ = 0;
};

// Moves the unbounded lists in item to commands that append them again.
std::vector<proto::MoveCommand> extract_access_pages(proto::MoveItem& item, FeatureLevel level) {
  using Volume = proto::PoolMetadata::Volume;
  std::vector<proto::MoveCommand> commands;
  const auto add_extension = [&]() -> proto::MoveItem& {
    proto::MoveImage& image = *commands.emplace_back().mutable_put_image();
    image.set_extends_access(true);
    image.mutable_item()->set_id(item.id());
    return *image.mutable_item();
  };
  ListPager pager(*item.mutable_access());
  pager.extract_access([](proto::VolumeAccess& access) { return &access; });
  for (const proto::VolumeAccess& page : pager.get_pages())
    *add_extension().mutable_access() = page;

  // A deleted volume has its mappings in its catalog entry.
  Volume volume;
  if (!supports_feature(level, Feature::kPagedDeletions) ||
      !volume.ParseFromString(item.catalog_entry()) || !volume.protection().has_deletion()) {
    return commands;
  }
  const auto get_item = [](Volume& entry) {
    return entry.mutable_protection()->mutable_deletion()->mutable_item();
  };
  ListPager entry_pager(volume);
  entry_pager.extract_access([&](Volume& entry) { return get_item(entry)->mutable_access(); });
  entry_pager.extract_list(
      [&](Volume& entry) { return get_item(entry)->mutable_registration_ids(); });
  item.set_catalog_entry(volume.SerializeAsString());
  for (const Volume& page : entry_pager.get_pages())
    add_extension().set_catalog_entry(page.SerializeAsString());
  return commands;
}

Task<Status> execute_in_order(MoveEndpoint& endpoint, std::vector<proto::MoveCommand> commands) {
  for (const proto::MoveCommand& command : commands) {
    const Status status = co_await endpoint.execute_command(command);
    if (!status) co_return status;
  }
  co_return Status();
}

}  // namespace

Task<Result<RoundItems>> list_items(MoveContext& context) {
  RoundItems round;
  proto::MoveQuery query;
  query.mutable_list_items()->set_first_name("");
  for (bool has_more = true; has_more;) {
    auto page = co_await context.source.send_query(query);
    if (!page) co_return forward_error(page);
    if (page->log_state() == proto::MoveQueryResult::INVALIDATED) {
      co_return make_error(ErrorCode::kNotFound, "the items have changed since the round started");
    }
    std::ranges::move(*page->mutable_items(), std::back_inserter(round.items));
    round.is_live = page->is_live_round();
    query.mutable_list_items()->set_position(page->next_position());
    query.mutable_list_items()->set_first_name(page->next_name());
    has_more = page->has_more();
  }
  std::ranges::sort(round.items, {}, &proto::MoveItem::id);
  co_return round;
}

Task<Result<ImageMap>> list_images(MoveEndpoint& destination) {
  ImageMap images;
  proto::MoveQuery query;
  query.set_list_images(0);
  query.set_first_item_id(0);
  for (bool has_more = true; has_more;) {
    const auto page = co_await destination.send_query(query);
    if (!page) co_return forward_error(page);
    for (const proto::MoveImage& image : page->images()) images[image.item().id()] = image;
    query.set_first_item_id(static_cast<VolumeId>(page->next_position()));
    has_more = page->has_more();
  }
  co_return images;
}

bool is_image_complete(const proto::MoveImage& image) {
  return image.copied_offset() == image.item().size_bytes();
}

Task<Status> put_image(MoveContext& context, proto::MoveImage& image) {
  const bool is_at_third_level = supports_feature(context.destination_level, Feature::kPagedMoves);
  image.set_is_withheld(is_at_third_level && can_withhold(image));
  proto::MoveCommand command;
  *command.mutable_put_image() = image;
  if (!is_at_third_level) remove_snapshot_group(*command.mutable_put_image()->mutable_item());
  if (!supports_feature(context.destination_level, Feature::kCompression)) {
    remove_compression(*command.mutable_put_image()->mutable_item());
  }
  adapt_access_to_destination(context, *command.mutable_put_image()->mutable_item());
  std::vector<proto::MoveCommand> commands;
  if (command.ByteSizeLong() > kMaxImageCommandSize &&
      supports_feature(context.destination_level, Feature::kPagedAccess)) {
    commands = extract_access_pages(*command.mutable_put_image()->mutable_item(),
                                    context.destination_level);
  }
  if (const size_t size = command.ByteSizeLong(); size > kMaxImageCommandSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the mappings, writers, fences and reservation keys of '{}' take {} "
                         "bytes, and a move carries {}; upgrade the destination, or unmap some "
                         "hosts until it has moved",
                         image.item().name(), size, kMaxImageCommandSize);
  }
  commands.insert(commands.begin(), std::move(command));
  const Task<Status> execution = execute_in_order(context.destination, std::move(commands));
  if (image.volume_id() != 0) co_return co_await execution;
  // The query saves a round trip, unless it overtakes the command.
  proto::MoveQuery query;
  query.set_list_images(image.item().id());
  auto stored = co_await context.destination.send_query(query);
  const Status status = co_await execution;
  if (!status) co_return status;
  record_probe("move.image_created");
  if (!stored || stored->images().empty()) stored = co_await context.destination.send_query(query);
  if (!stored) co_return forward_error(stored);
  if (!stored->images().empty()) image.set_volume_id(stored->images(0).volume_id());
  co_return Status();
}

Task<Status> put_images(MoveContext& context, std::vector<proto::MoveImage*> images) {
  const size_t count = images.size();
  return run_concurrently(count, [&context, images = std::move(images)](size_t index) {
    return put_image(context, *images[index]);
  });
}

Task<Status> delete_image(MoveContext& context, VolumeId item_id) {
  proto::MoveCommand command;
  command.set_delete_image_of_item(item_id);
  return context.destination.execute_command(command);
}

Task<Result<proto::MoveQueryResult>> find_changes(MoveContext& context,
                                                  const proto::MoveImage& image, uint64_t offset) {
  proto::MoveQuery query;
  query.mutable_find_changes()->set_item_id(image.item().id());
  query.mutable_find_changes()->set_base_id(image.base_item_id());
  query.mutable_find_changes()->set_offset(offset);
  return context.source.send_query(query);
}

}  // namespace pairstore
