package daemon_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tieline/internal/platform/identity"
	"tieline/internal/serve/controlroom"
	"tieline/internal/serve/coordinatorserver"
	"tieline/internal/serve/gatewayserver"
	"tieline/internal/serve/rpc"
)

// procedures has every one in the service descriptors, by its path.
func procedures() map[string]protoreflect.MethodDescriptor {
	found := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("tieline.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				found["/"+string(service.FullName())+"/"+string(service.Methods().Get(j).Name())] = service.Methods().Get(j)
			}
		}
		return true
	})
	return found
}

// fieldsWithin adds a message's fields at any depth.
func fieldsWithin(message protoreflect.MessageDescriptor, found []protoreflect.FieldDescriptor) []protoreflect.FieldDescriptor {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if slices.Contains(found, field) {
			continue
		}
		if !message.IsMapEntry() {
			found = append(found, field)
		}
		if field.Message() != nil {
			found = fieldsWithin(field.Message(), found)
		}
	}
	return found
}

func TestEveryProcedureHasARuleThatKeepsTheGuarantees(t *testing.T) {
	for path, method := range procedures() {
		atCoordinator, there := coordinatorserver.Policy[path]
		atGateway, here := gatewayserver.Policy[path]
		faults := map[string]bool{"has no rule": !there && !here}
		if there {
			judgeRule(faults, method, atCoordinator, true)
		}
		if here {
			judgeRule(faults, method, atGateway, false)
		}
		for fault, found := range faults {
			if found {
				t.Errorf("%s %s", path, fault)
			}
		}
	}
}

func judgeRule(faults map[string]bool, method protoreflect.MethodDescriptor, rule rpc.Rule, atCoordinator bool) {
	fault := func(found bool, text string) { faults[text] = faults[text] || found }
	isOpenTo := func(roles ...identity.Role) bool {
		return slices.ContainsFunc(roles, func(role identity.Role) bool { return slices.Contains(rule.Roles, role) })
	}
	forPeople, isWithheld := isOpenTo(identity.Dispatcher, identity.Reader, identity.Operator), rule.Versions != rpc.NoVersion && rule.Versions != rpc.AreasVersions
	fault(len(rule.Roles) == 0 || rule.Majority == 0 || rule.Versions == 0 || rule.Privacy == 0, "leaves out part of its rule")
	fault(forPeople && rule.Majority != rpc.WithMajority && method.Name() != "GetHealth" && method.Name() != "ExchangeTrust", "answers people without a majority")
	fault(method.IsStreamingServer() && (rule.Majority == rpc.WithMajority || isWithheld || rule.Privacy == rpc.Redacted), "is a stream, which the gate cannot look into")
	fault(atCoordinator && forPeople && rule.Versions == rpc.AreasVersions, "tells people what only an area may hear")
	fault(atCoordinator && isOpenTo(identity.Operator) != (rule.Privacy == rpc.Redacted), "must be redacted exactly if operators may call it")
	fault(atCoordinator && isOpenTo(identity.Gateway) != (rule.Privacy == rpc.AcrossBorder), "crosses the border exactly if gateways may call it")
	fault(rule.Privacy == rpc.AcrossBorder && method.Parent().Name() != "BorderService" && method.Name() != "ExchangeCards", "crosses the border outside border.proto")
	fault(!atCoordinator && (isWithheld || rule.Privacy != rpc.OwnParty), "needs what only the coordinator's gate has")
	for _, field := range fieldsWithin(method.Output(), nil) {
		name := string(field.FullName())
		fault(rule.Versions == rpc.NoVersion && strings.Contains(string(field.Name()), "version"), "can name a version in "+name)
		fault(rule.Privacy == rpc.Redacted && !controlroom.IsReviewed(field), "has "+name+": decide in controlroom/reviewed.go whether operators see it")
	}
}
