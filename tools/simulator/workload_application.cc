#include "simulator/workload_application.h"

#include <algorithm>
#include <utility>

namespace vantage::testbed {
namespace {

static_assert(static_cast<StreamClass>(PinnedClass::kInteractive) == StreamClass::kInteractive &&
              static_cast<StreamClass>(PinnedClass::kBulk) == StreamClass::kBulk);

Outcome GetOutcome(const Error& error) {
  if (error.code == ErrorCode::kInvalidArgument) {
    return Outcome::kCorrupt;
  }
  return error.code == ErrorCode::kOverloaded ? Outcome::kRefused : Outcome::kFailed;
}

}  // namespace

WorkloadApplication::WorkloadApplication(WorkloadContext& context, const ProcessContext& process)
    : context_(context),
      scenario_(context.simulator.GetScenario()),
      host_(process.node.GetStreams()) {
  if (context.release_layout) {
    release_ = std::make_unique<ReleaseApplication>(process, context.simulator,
                                                    *context.release_layout, context.results);
  }
  for (const ServiceNames& names : {kServiceNames, kAnycastServiceNames}) {
    for (const std::string_view name : names) {
      CheckInvariant(host_.Listen(name, *this).has_value(), "the workload's services are unused");
    }
  }
  host_.SetTransmitObserver([this](StreamHandle handle, uint64_t offset, size_t size) {
    HandleTransmission(handle, offset, size);
  });
}

WorkloadApplication::~WorkloadApplication() { host_.SetTransmitObserver({}); }

void WorkloadApplication::HandleIncomingStream(const IncomingStream& stream) {
  const ServiceNames& names =
      std::ranges::count(kServiceNames, stream.service) > 0 ? kServiceNames : kAnycastServiceNames;
  const auto class_index = std::ranges::find(names, stream.service) - names.begin();
  streams_.emplace(stream.handle,
                   std::make_unique<Stream>(Stream{.endpoint = ExchangeEndpoint::MakeServer()}));
  host_.Accept(stream.handle,
               {.handler = this, .stream_class = static_cast<StreamClass>(class_index)});
}

void WorkloadApplication::HandleStreamEvents(StreamHandle handle, StreamEvents /*events*/) {
  Advance(handle);
}

void WorkloadApplication::HandleTransmission(StreamHandle handle, uint64_t offset, size_t size) {
  const auto found = streams_.find(handle);
  if (found == streams_.end()) {
    return;
  }
  Stream& stream = *found->second;
  if (size > 0 && stream.endpoint && stream.endpoint->GetExchange() &&
      offset >= stream.exchange_offset) {
    context_.tracer.AddStreamData(*stream.endpoint->GetExchange(), stream.is_client, size,
                                  offset < stream.transmitted_bytes);
  }
  stream.transmitted_bytes = std::max(stream.transmitted_bytes, offset + size);
}

Result<StreamHandle> WorkloadApplication::Open(NodeIndex server, const TrafficSpec& traffic) {
  const ServiceNames& names = traffic.is_anycast ? kAnycastServiceNames : kServiceNames;
  auto handle =
      host_.Open(traffic.is_anycast ? GetNodeId(kAnycastName) : context_.simulator.GetId(server),
                 names.at(static_cast<size_t>(traffic.pinned_class)), {.handler = this});
  if (handle) {
    streams_.emplace(*handle, std::make_unique<Stream>(Stream{.is_client = true}));
  }
  return handle;
}

void WorkloadApplication::StartExchange(Result<StreamHandle> handle, const Exchange& exchange) {
  if (!handle) {
    RecordFailure(exchange, handle.error());
    return;
  }
  Stream& stream = *streams_.at(*handle);
  stream.endpoint = ExchangeEndpoint::MakeClient(exchange);
  stream.exchange_offset = stream.written_bytes;
  Advance(*handle);
}

Exchange WorkloadApplication::MakeRequestExchange(uint32_t index) const {
  const PlannedRequest& request = context_.plan.requests[index];
  return {.index = index,
          .request_bytes = request.request_bytes,
          .response_bytes = request.response_bytes};
}

void WorkloadApplication::FillPool(uint32_t request_index) {
  const PlannedRequest& request = context_.plan.requests[request_index];
  const InteractiveSpec& spec = scenario_.interactive[request.spec_index];
  Pool& pool = pools_[{request.spec_index, request.server}];
  for (; pool.stream_count < spec.pool_size; ++pool.stream_count) {
    const Result<StreamHandle> handle = Open(request.server, spec.traffic);
    if (!handle) {
      return;
    }
    streams_.at(*handle)->pool = &pool;
    pool.free_streams.push_back(*handle);
  }
}

void WorkloadApplication::StartRequest(uint32_t index) {
  const PlannedRequest& request = context_.plan.requests[index];
  const InteractiveSpec& spec = scenario_.interactive[request.spec_index];
  if (spec.is_persistent) {
    FillPool(index);
    if (Pool& pool = pools_[{request.spec_index, request.server}]; pool.stream_count > 0) {
      pool.waiting_requests.push_back(index);
      ServePool(pool);
      return;
    }
  }
  StartExchange(Open(request.server, spec.traffic), MakeRequestExchange(index));
}

void WorkloadApplication::ServePool(Pool& pool) {
  while (!pool.waiting_requests.empty() && !pool.free_streams.empty()) {
    const StreamHandle handle = pool.free_streams.front();
    const uint32_t index = pool.waiting_requests.front();
    pool.free_streams.pop_front();
    pool.waiting_requests.pop_front();
    StartExchange(handle, MakeRequestExchange(index));
  }
}

void WorkloadApplication::StartBulk(uint32_t index) {
  const PlannedStream& planned = context_.plan.bulk[index];
  const BulkSpec& spec = scenario_.bulk[planned.spec_index];
  const Result<StreamHandle> handle = Open(planned.server, spec.traffic);
  bulk_streams_[index] = handle.value_or(StreamHandle());
  StartExchange(handle, MakeBulkExchange(index, spec.is_push));
}

void WorkloadApplication::StopBulk(uint32_t index) {
  if (const auto entry = bulk_streams_.extract(index);
      entry && streams_.erase(entry.mapped()) > 0) {
    host_.Reset(entry.mapped());
  }
}

void WorkloadApplication::OpenIdle(uint32_t index) {
  const PlannedStream& planned = context_.plan.idle[index];
  idle_streams_.emplace(index, Open(planned.server, scenario_.idle[planned.spec_index].traffic));
}

void WorkloadApplication::FinishIdle(uint32_t index) {
  if (const auto entry = idle_streams_.extract(index)) {
    StartExchange(entry.mapped(), {.kind = ExchangeKind::kIdle,
                                   .index = index,
                                   .request_bytes = kIdleExchangeBytes,
                                   .response_bytes = kIdleExchangeBytes});
  }
}

Result<bool> WorkloadApplication::ReadInput(StreamHandle handle, Stream& stream) {
  while (true) {
    const Result<ReadableData> data = host_.Peek(handle);
    if (!data) {
      return tl::unexpected(data.error());
    }
    const size_t size = data->bytes.size();
    if (size == 0) {
      return data->is_end;
    }
    if (!stream.is_client) {
      stream.exchange_offset = stream.written_bytes;
    }
    if (!stream.endpoint || !stream.endpoint->HandleInput(data->bytes)) {
      return MakeError(ErrorCode::kInvalidArgument, "{} received bytes differ from those sent",
                       size);
    }
    host_.Consume(handle, size);
    const std::optional<Exchange>& exchange = stream.endpoint->GetExchange();
    if (exchange &&
        (stream.is_client ? exchange->response_bytes : exchange->request_bytes) == kEndlessBytes) {
      context_.results.bulk[exchange->index].RecordDelivery(context_.simulator.GetNow(), size,
                                                            scenario_.warmup);
    }
  }
}

Result<> WorkloadApplication::WriteOutput(StreamHandle handle, Stream& stream) {
  while (stream.endpoint) {
    const ByteView output = stream.endpoint->PeekOutput();
    if (output.empty()) {
      break;
    }
    context_.tracer.RecordWrite(*stream.endpoint->GetExchange(), stream.is_client);
    const Result<size_t> size = host_.Write(handle, output);
    if (!size) {
      return tl::unexpected(size.error());
    }
    stream.endpoint->ConsumeOutput(*size);
    stream.written_bytes += *size;
    if (*size < output.size()) {
      break;
    }
  }
  return {};
}

void WorkloadApplication::Advance(StreamHandle handle) {
  Stream& stream = *streams_.at(handle);
  // An idle stream keeps any failure until its exchange.
  if (!stream.endpoint && stream.pool == nullptr) {
    return;
  }
  const Result<bool> is_end = ReadInput(handle, stream);
  const Result<> status =
      is_end.and_then([&](bool /*is_end*/) { return WriteOutput(handle, stream); });
  if (!status) {
    FailStream(handle, status.error());
  } else if (stream.is_client && stream.endpoint && stream.endpoint->IsComplete()) {
    CompleteExchange(handle, stream);
  } else if (*is_end && !stream.is_client &&
             (stream.endpoint->IsComplete() || !stream.endpoint->GetExchange())) {
    streams_.erase(handle);
    host_.Close(handle);
  } else if (*is_end) {
    FailStream(handle, {.code = ErrorCode::kInvalidArgument,
                        .message = "clean end of stream in the middle of an exchange"});
  }
}

void WorkloadApplication::CompleteExchange(StreamHandle handle, Stream& stream) {
  RecordOutcome(*stream.endpoint->GetExchange(), Outcome::kSuccess);
  if (stream.pool == nullptr) {
    streams_.erase(handle);
    host_.Close(handle);
    return;
  }
  stream.endpoint.reset();
  stream.pool->free_streams.push_back(handle);
  ServePool(*stream.pool);
}

void WorkloadApplication::FailStream(StreamHandle handle, const Error& error) {
  const std::unique_ptr<Stream> stream = std::move(streams_.at(handle));
  streams_.erase(handle);
  host_.Reset(handle);
  // A server sees a reset whenever a client stops a bulk stream, so it reports corruption only.
  const bool is_corrupt = GetOutcome(error) == Outcome::kCorrupt;
  const bool has_exchange = stream->endpoint && stream->endpoint->GetExchange();
  CheckInvariant(has_exchange || !is_corrupt,
                 "a stream carries nothing but the workload's exchanges");
  if (has_exchange && (stream->is_client || is_corrupt)) {
    RecordFailure(*stream->endpoint->GetExchange(), error);
  }
  if (Pool* pool = stream->pool) {
    --pool->stream_count;
    std::erase(pool->free_streams, handle);
    for (const uint32_t index : std::exchange(pool->waiting_requests, {})) {
      StartRequest(index);
    }
  }
}

void WorkloadApplication::RecordFailure(const Exchange& exchange, const Error& error) {
  const ErrorSummary first{.first_time = context_.simulator.GetNow(),
                           .first_message = error.message};
  ++context_.errors.try_emplace(error.code, first).first->second.count;
  RecordOutcome(exchange, GetOutcome(error));
}

void WorkloadApplication::RecordOutcome(const Exchange& exchange, Outcome outcome) {
  RawResults& results = context_.results;
  if (exchange.kind == ExchangeKind::kBulk) {
    Outcome& recorded = results.bulk[exchange.index].outcome;
    recorded = std::max(recorded, outcome);
    return;
  }
  (exchange.kind == ExchangeKind::kIdle ? results.idle : results.requests)
      .push_back(
          {.index = exchange.index, .outcome = outcome, .finish = context_.simulator.GetNow()});
}

}  // namespace vantage::testbed
